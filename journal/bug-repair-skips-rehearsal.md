# R8: A repair gave cells to a release untried, although a peer could take them

**Found by** an independent tester of the controller (a model).

**How it showed.** The old release could not start, and one of two holders was paused. Its 110 cells went to a release whose migration fails.

**Cause.** Peers took over only from a node that had exited, or whose replacement was slow. One that failed at once was never slow. The cells so waited until the next deploy, and a
repair then counted them as beyond their own release.

**Fix.** Peers take over as soon as the release is known not to start, and no repair changes the release of cells that peers can take.

**Tests:** `TestPeersTakeASilentHoldersCellsBeforeAnUntriedReleaseDoes`. Transcript 92 plays the whole story, but passed before the fix too.
