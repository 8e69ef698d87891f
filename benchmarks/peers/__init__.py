"""The couplers that Gridlink is compared with."""
