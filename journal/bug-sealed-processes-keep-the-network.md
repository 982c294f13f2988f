# Sealed processes kept the network while another was starting

An independent tester of the gate (a model) ran an app whose worker polls a queue. The new release took 12 s to start, and the old release's sealed processes polled the queue 240 times meanwhile.

Only a process's first trial shut its network, and no trial came until all three had started. A fleet with no samples never shut it.
A holder now has each process fetch its keys, and shuts it, as soon as that process has started. If the app has an `Admit`, the first holder at the set does so for all, since all three must see the same reads.
A timer in the supervisor was the other option, but would race with that fetch. So an old release that is built with 0.4.0 still behaves as before.

`TestAProcessLosesTheNetworkWhileAnotherIsStillStarting` shows it.
