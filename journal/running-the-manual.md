# Running the code of the manual

CI extracted the code of four guides with `sed`. No shell command of the manual ran, and the README's TypeScript and Java snippets were not whole programs.

| Option | Result |
|---|---|
| Tests that copy the commands | Rejected, because a copy does not fail when the page is wrong. |
| Running only marked blocks | Rejected, because a new block would go untested by default. A block opts out with `norun` instead. |
| A network namespace for the ports of the pages | Rejected, because it needs root and the tutorial needs the npm registry. The ports are mapped in the text instead. |
| Pages in parallel | Rejected, because the tutorial's `npm install` replaces the compiler that the other pages use. |
| Three nodes for every page | The README, the tutorial, the guides and the concepts took 4 min 38 s on six busy cores, about 9 s per page of it to start and stop a cluster. |
| `arcstore dev` for pages that need no cluster | Chosen. The HTTP guide took 6 s instead of 12, in single runs under different loads. |

With the operating pages, the step takes about 4.5 minutes of CPU time. It passed once on three cores beside six busy loops, with each fsync delayed by up to 100 ms, in 20 minutes.

Writing the tutorial showed that the release archive had no client. It now has the sources of the TypeScript and Python clients. CI runs the tutorial only in a clone; it was run from the archive once, outside CI.
