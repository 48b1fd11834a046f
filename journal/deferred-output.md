# Output that no flush empties

## The problem
A check with plain programs found seven ways in which the JDK alone delivered an effect's bytes after the receipt, and one in which a
Spring request's task committed after it. Each could be held or refused. Refusing is simpler, but breaks a program that is correct
most of the time, so it was kept for the two forms whose reader is not known.

| form | choice | why |
| --- | --- | --- |
| A zip file system; an `HttpURLConnection`'s body | Held: the object remembers its writers' tickets, and the call that sends runs as an effect under them | It is how a plain PostgreSQL commit is held |
| A cipher's last block | The same, for its last 32 writers | All writers would let any revoke spoil a shared file for good. A cipher that keeps more back, as GCM does when it decrypts, is not held beyond those 32 |
| `RecursiveAction`, `RecursiveTask`, `CountedCompleter` | Held: `exec` finds the tickets by the task's identity | The caller joins the task itself, so it cannot be wrapped. Each fork costs a walk of the stack |
| A child that calls `setsid` | Held: descendants inherit the watchdog's pipe as descriptor 9, and are found by it | A mark in the environment would survive more, but finding it means reading every process's environment. A daemon that closes all descriptors still escapes |
| `SubmissionPublisher` | Refused | Its items carry nothing, and one task delivers many patients' |
| The input of a child from before the effect | Refused, and the pipe is closed | Bytes cannot be taken back out of a pipe. Left open, a buffer above it would send the refused bytes with its next flush |
| `exceptionally` | An effect if its tickets allow; otherwise called as a catch block would be | Skipping it would leave its waiters stuck, as with `handle` |

## A request's tasks
The obvious fix was to run them as effects, as an effect's tasks are. That would have leaked: a thread inside an effect may read protected rows,
and their tickets would never reach the response. So the task gets a unit of work with the request's tickets. Its commits and sinks are checked,
and its reads fail as before.

An effect's own code is known from the stack. A request's is not, since the outermost frame is Tomcat's. So a unit passes its tickets to tasks whose package begins
like that of the class that made a unit, or like one of Spring Boot's application packages.
