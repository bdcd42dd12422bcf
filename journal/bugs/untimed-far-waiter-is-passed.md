
A second tester, a model, found the rest wider than this says. A waiter 0.8 s away was passed if the lease was renewed after 0.5 s, since the time counts from the last change. By its reading, the proof holds only while a client cannot say that it did not wait.
