"""Open bugs that take real processes, signals or users."""



