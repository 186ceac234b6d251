# streams-02: an import from a streamed tar file crashed

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** It raised `AttributeError`. An export to a raw stream whose `write` gives no count failed too.

**Cause.** The first fixes of loss-32 and loss-57 trusted `seekable`, and took any raw stream's `None` for a full pipe.

**Fix.** A stream that cannot say is not seekable, and only a non-blocking descriptor is waited for.

**Cost.** None known.

**Test.** `test_streams_that_lack_some_methods_still_serve`.
