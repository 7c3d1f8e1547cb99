# A closed log stream ended a node

Found by the `operator` tester, a model. When the reader of standard error went away, the next log line ended the process with SIGPIPE, which systemd counts as a clean exit and does not restart.

Go ends a program whose write to standard error gets EPIPE, unless the program ignores the signal. Nodes and the authority now do, and lose those log lines. Other commands still end, as a pipeline expects.

Test: `TestServicesOutliveTheReaderOfTheirLog`.
