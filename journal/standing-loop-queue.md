# A standing queue kept gateways overloaded

A model tester lost a zone and then one more machine at 1,650,000 requests/s, and the chain lost 9.3% of its requests. A queue of 650 ms raised the CPU time of an answer by half.
The wait limits of a loop now fall while its queue does not drain. `GatewayOverloadTest` shows it.
