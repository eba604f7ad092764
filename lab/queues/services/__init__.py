"""The programs that are traced."""
