# X6, X7: presses that did too much, or nothing

Both were found by an independent tester (a model), in a real browser.

**A slow double tap on a dialog's Cancel promoted a release.** On a short screen, Promote lay under Cancel. Buttons were held for a second
after an order, and a cancelled dialog gives none. Moving the dialog would cure one screen size. Now the whole page ignores presses for
a second after any dialog closes. Making it `inert` would do that too, but would drop the keyboard's focus.

**A pause was dropped just after the leader had died.** There were two causes.

1. A page that was out of date swallowed presses on its buttons, and only looked faded. It now sends a pause, which is kept until a
   leader answers. It refuses the other orders in words, since they could spread a release that was judged bad unseen.
2. A page that leaves for another controller takes its orders along in the address. One given after the move had begun stayed behind.
   The move now begins again with it. A press in the instant in which the browser replaces the page can still be lost.

Tests: `TestNothingUnderADialogActsJustAfterItCloses`, `TestAPressOnAPageThatIsOutOfDateIsKeptOrRefused`,
`TestAnOrderGivenAsThePageLeavesGoesWithIt`. Each failed before its fix. `TestDashboardInABrowser` used to open a second dialog in the
instant in which the first closed, and now checks that it cannot.

`TestAnOrderGivenAsThePageLeavesGoesWithIt` failed once, and left no cause. It let the other controller answer at once, so the press could fall in that very instant.
That is a guess: 75 runs with a random delay before the press all passed. The other controller now answers only after the press.
