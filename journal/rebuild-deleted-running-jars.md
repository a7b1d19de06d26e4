# A rebuild deleted the jars of a running chain

Found by a model tester. After a scenario was saved, any `./marisol` command rebuilt, and nodes that restarted meanwhile
stayed down.

**Cause.** Every command ran from `testbed/target/lib`, which a build deletes first.

**Fix.** The launcher copies each build to its own directory under `testbed/target/launcher-builds`, and deletes a copy
at a later build once no command line names it.

**Test.** `LauncherIT.checkoutIsBuiltOnFirstUseAndAfterAnEdit`.

**Cost.** One more copy of the jars for each build in use.
