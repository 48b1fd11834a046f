# A library under a shared domain was taken for the application

## Who found it

A fixer, a model, who listed it as a known issue.

## How it showed

With an application in `com.google.someone`, Guava's classes counted as its own, so their tasks got a request's tickets.

## Cause

The first two parts of a package's name were taken to name its maker.

## Fix

Under the domains that unrelated makers are known to share, three parts are compared. Comparing jars or whole packages
would refuse the valid writes of an application that has several modules. A library of the application's own maker, or
under a shared domain that is not listed, still counts as its code. That half stays a known issue.

## Test

`ApplicationCodeTest`, and `LibraryCodeTest`, whose first case was an expected failure and whose second still is.
