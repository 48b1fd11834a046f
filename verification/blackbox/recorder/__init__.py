"""Records a run from outside, through the HTTPS API and real guarded processes."""
