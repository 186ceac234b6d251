# The Node package

Users copied 70 lines out of the manual, so a fix never reached them, and nothing checked a method's name or its parameters. `clients/node` is that code as a package.

| Choice | Why |
|---|---|
| JavaScript with `.d.ts` files | No build step. JSDoc alone would not do, since `tsc` does not read it in `node_modules` by default. |
| `call(method, params)`, as before | A program changes only its import, and a new method needs no code. |
| Types written by `tools/node_types.py` | There are 39 methods and about 20 shapes of result. One test compares the file with the signatures, and another has `tsc` check real replies against it. |
| `npm install --install-links` | A plain install by path makes a link into the clone, which a deployment leaves behind. |

Moving it showed a bug: only `watch` got an `error` when `serve` died, and `jobs.watch` went silent. It also showed that a program could not learn the id that `cancel` needs, so a call's promise now has it.
The first types took any list as a condition, and let `"="` through for `"=="`. They now list the operators.

The copied client is kept in `tests/docs/copied_client.mjs`, where it runs the manual's program.
