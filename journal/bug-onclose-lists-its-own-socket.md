# `OnClose` listed its own socket as open

**Found by** an independent tester of a newcomer's path (a model).

**How it showed.** As three clients left, a room counted 3, 2 and 1.

**Cause.** The socket's row stays until the callback returns, for the sake of its state.

**Fix.** The call notes which socket has ended, and the list leaves that out, in both languages.

**Tests:** `TestOnCloseDoesNotListItsOwnSocket`.
