# Several hosts without their files sold every seat again

Found by a model tester. Three hosts were restored from backups that omitted `*.log`. The check for a shard without files applied only if one host had all of its replicas, so
the shard started empty and sold 50 of 50 seats again.

A host that has served a shard and has no files of it now starts no node until another host reports some, and exits 2 if none has any. The test is
`DirectoriesIT.refusesToStartShardWhoseFilesEveryHostHasLost`.

Cost: a list of replicas in the hosts' reports. Such a host waits while the shard's other hosts are down.
