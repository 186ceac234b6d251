"""Models of the best that a known protocol could do with free CPU, which reports print beside their figures."""
