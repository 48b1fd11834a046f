module fenceline.io/go

go 1.19
