"""Components written from the manual alone, and the observers that watch their destinations."""
