//! What every party agrees on.
