# Who may use which route

**Problem.** One password guarded everything, so a metrics scraper could download a backup. Publishing an app's page took a proxy
that held that password.

**What was built.** Three levels: anyone, the reader and the admin. The route that a request matches decides which it needs.
The options were weighed by reasoning; none was built twice.

| Choice | Rejected | Why |
|---|---|---|
| One list of the engine's routes that the reader may use; all others need the admin | "Every GET is a read" | A backup, a profile and a feed are GETs, and reading a feed creates a consumer that holds disk. With a list, a new route is closed until someone thinks about it. |
| For an app, GET is a read, and `ReadOnly` marks other methods | All of an app's routes | An app's POST may call `Untrack`. Larkfeed's page asks for counts by POST, so the method alone would not do either. |
| The operator names public paths, which open only reads of the protocol and of apps | The app declares them; or two switches, one for the protocol and one for the app | The same program runs in public and in private. Paths can open `getRecord` without `getRepo`. Since the route decides too, even `/` cannot open the engine's own. |
| A path must match both escaped and cleaned | Either alone | The router reads `/app%2Fx` as one segment, and a file server reads `/app/%2e%2e/x` as `/x`. |
| The read password goes with any user name | A user `reader` | The command line, the Go client and a mirror that is being seeded all log in as `admin`, and so need no new setting. |
| CORS allows `*`, without credentials | A list of origins | What needs no password is open to any server already. |
| Public paths need a password to be set | Allowing them on loopback without one | A proxy that rewrites `Host` to `localhost` would publish everything. |

The test takes its routes from the router's own tree, by reflection, so it also sees one that was added around our wrapper.

## Connections that wait

The [clients' budget](client-budget.md) began when a request had been read. Before that, a client with no password could hold a megabyte of
headers on each of 8,192 connections. A smaller `MaxHeaderBytes` was the obvious cure, but Larkfeed's `GET` of 1,000 counts has a URL of about 90 KB,
and short headers cost far more than their bytes. So bytes and lines are charged as they arrive, and waiting connections share an eighth of the budget.
The oldest is closed first, which leaves a prompt client alone.

Peak resident size of the real program, with a budget of 1 GiB, in two runs each, alternately. Idle it is 46 MB.

| Unfinished requests | Before | After |
|---|---|---|
| 1,000 with a header of 900 KB | 1,403 and 1,369 MB | 373 and 348 MB |
| 200 with 80,000 empty headers | 1,291 and 1,207 MB | 417 and 394 MB |

What is left above the 128 MB that are charged I take for garbage from the closed ones, since the collector lets 192 MB build up.

**Left open.** Nothing tells one stranger from another. Together they [take turns](bugs/strangers-crowd-the-cores.md).
