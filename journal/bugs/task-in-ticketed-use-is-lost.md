# H6: a task in `Ticketed.use` had no permit

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A lambda that the effect gave to an executor was refused its write, and the shared file then refused all later jobs.

## Cause
The outermost frame outside the guard's package was taken for the effect's code, and that was `Ticketed`.

## Fix
All of Fenceline's libraries count as plumbing. Under a begun permit, whose stack may end in a framework, the code that
opened the guard counts as the effect's own too.

## Test
`HandOffsIT.taskOfAnEffectThatOneOfOurLibrariesRunsIsFollowed` failed with the jar of 0.3.0. Its script then exited with
0.
