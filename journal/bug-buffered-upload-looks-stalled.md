# A backup through a slow proxy was given up

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `backup create` to MinIO, through a nearby TCP proxy that passed 25 kB/s, exited 1 after 320 s although bytes never stopped. At 100 kB/s it passed, and so it did at 25 kB/s with small socket buffers.

**Cause**, by reading. The buffers took a whole blob of 4 MB at once. The command then heard nothing for over two minutes, which is just what it hears from a server that hangs.

**Not fixed, and no test.** Any patience has a rate that it cuts off, and without one a hung server holds a backup for good. Nothing is lost, and the command says why it stops. The manual states the limit.
