package server

import "github.com/driftproof/driftproof/internal/epoch"

// Epochs returns those that the server has applied.
func (s *Server) Epochs() epoch.Chain { return s.replica.AppliedEpochs() }
