# A broken runner does little harm

## The problem

In a trial of a real CI system, one broken runner failed 113 of 120 jobs in 18 s beside two sound ones, and was listed as `up`. A runner that fails at once is always free,
so it is always next in line. With `retries = 2`, all 81 attempts of 27 jobs went to it.

## Standing aside

| Question | Chosen | Not chosen |
|---|---|---|
| Where are failures counted? | In the store, by machine, name and queue, as a patch in the completion's own commit. | In the runner, which a throw-away one forgets. By a precondition, which would make completions conflict. By a plain put, which counts 20 failures that end together as one. |
| How are others' successes known? | A success is noted only while another machine has a failure, and by at most four machines. A sound fleet writes nothing. | A record for every success, which every laptop would download. |
| What shows that another machine is sound? | A success since, or that it is running such a job or free to, with no failure since. | Only a success. With jobs of three minutes, the whole queue has failed before the first one comes. Or any machine that is up: those that are busy with other work would bench the rest on a bad commit. |
| What bounds a wrong guess? | The sound must be at least as many as the failing, so at most half stand aside. It is worked out afresh from the records, so it ends once the others fail too. | A stored verdict, which somebody must lift. |
| How long? | A minute, doubling with each failed try, up to ten. | The span of the last three failures, which was built first. Three real failures of slow jobs then cost a sound machine up to ten minutes. |

A bad commit can still bench the first machine to meet it, until the others have failed once. A sound machine with three real failures in a row loses a minute.

**Busy with other names.** While the sound machines ran other jobs, a broken one failed the whole queue. From the store that looks just like a bad commit with one free machine, so either must lose something.
A wait costs time and a wrong failure costs the job, so the only machine that is failing now stands aside until an able one has tried. A bad commit soon fails on a second free machine, which releases the first.
The broken one now fails at most 5 of 40. Two broken machines beside only busy ones are still not stopped.

**A wrong guess.** The first version let a runner claim while its review waited for a fetch. A fresh runner on demand then failed one more job at each start.

**Another.** At first any failure in the last hour kept a machine from counting as sound. After one failed job on each of two sound machines, a broken one failed 58 of 60 jobs of three minutes.
Now a failure from before the streak says nothing, as an earlier success does not, and it fails 4.

## Retries

Runners must agree on which slot takes which job, or they evict one another. So a retry's place in the line names the machines that it failed on, and every runner passes those slots over.

A fixed wait of 30 s would lapse in a backlog, before the sound runners were free. So it lasts up to five minutes while another machine is up. A lone runner retries at once.

## Reloading

SIGHUP already drains a runner, since a closed terminal sends it, and 1,400 signals are little better than 1,400 restarts. Watching the file would reload whenever a job checked out another branch.
So `runner reload` is an order in the store.

## What it costs

On the virtual bucket, with and without this change and [those for pipelines](hooks-and-groups.md). Each job puts one record. `bench jobs` itself was not run.

| For each job | Commits | Requests | Bytes of log |
|---|---|---|---|
| A backlog of 2,000, on 20 runners | 1.020 → 1.020 | 5.98 → 5.98 | 221 → 230 |
| The same, if a tenth fail | 1.020 → 1.027 | 5.99 → 6.04 | 226 → 243 |
| One every 2 s, on 5 runners, with their polls | 3.000 → 3.000 | 154.9 → 154.9 | 930 → 949 |

With no failures, the bytes are the submitter's name and the job's name on its commit. The first alone took 930 to 964, until the rounds' dictionary was given the new words.
