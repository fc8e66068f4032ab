"""What each request came to: facts that schedulers record, and the verdicts and usage that follow."""
