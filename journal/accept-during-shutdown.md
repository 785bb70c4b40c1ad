# A stopping node printed a stack trace

`LocalClusterIT.anAddedNodeThatWasRemovedCannotJoinAgain` failed in a CI run, because a refused node printed a `RejectedExecutionException` before its error message.
A peer had connected while the event loop was shutting down. That loop still polled the listener, and could not register the accepted socket.

`NodeLoop.close` now closes the listener first, as the gateway already did. `PeerTransportTest.loopStopsListeningBeforeItShutsDown` fails without that.
