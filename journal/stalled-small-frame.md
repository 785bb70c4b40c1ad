# A small stalled frame never closed its connection

Found by an independent tester: a frame of 60,000 bytes that stopped after 100 kept its connection and its buffer for good, against the documented 30 s.

`Connection.checkTimeouts` timed only the buffer of an admitted frame above 64 KiB. It now times any incomplete frame, including a refused one that
is being skipped. Time during which the node itself does not read the socket counts only for a frame that holds a share of the request budget, as before.

Test: `ConnectionTest`.
