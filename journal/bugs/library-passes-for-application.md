# A library under a shared domain was taken for the application

## Who found it

A fixer, a model, who listed it as a known issue.

## How it showed

With an application in `com.google.someone`, Guava's classes counted as its own, so their tasks got a request's tickets.

## Cause

The first two parts of a package's name were taken to name its maker.

## Fix

Under the domains that unrelated makers are known to share, three parts are compared. A library of the application's own
maker, or under a shared domain that is not listed, still counts as its code. That half stays a known issue.

Comparing jars or whole packages would refuse the valid writes of an application that has several modules. Comparing the
Maven groups that jars name was tried on the 686 jars that this project's build fetches. Of those, 261 name no group. Of
the 79 makers with several jars, 28 use several groups, often for the modules of one product, as Jackson and Hibernate
do. So the rule is blind for 38% of jars, and could part an application from its own modules. No rule by origin can be
right, since the same jar is a module if its tasks carry a request's data, and a library if they serve everyone.

## Test

`ApplicationCodeTest`, and `LibraryCodeTest`, whose first case was an expected failure and whose second still is.
