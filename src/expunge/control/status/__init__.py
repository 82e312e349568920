"""What operators see: the status, the health verdict and the progress of builds."""
